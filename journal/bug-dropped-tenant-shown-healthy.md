# After an older spool, a dropped tenant could be `healthy`

- **Found by:** a developer (a model), in seed 2403 of the store-swap simulation on d7d69324.
- **Symptom:** `status` showed a tenant as `healthy` whose drop the repository had and the source's queue lacked.
- **Cause:** A tenant counts as dropped only once its queue has no id. Until then the recent end of its log looked like progress.
- **Fix:** Such a tenant is `catching_up`, and `stalled` if the queue does not record the drop within the lag limit.
- **Cost:** None.
- **Test:** `LostDropStatusTest`, which fails without the fix. The seed no longer leads to this state.
