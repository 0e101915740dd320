package dev.tallow.remote.catalog;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;

/**
 * The objects that a catalog refers to and that its repository may lack, because the last commit
 * may have taken effect after a rollback. See {@link ReferenceChecker}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
public sealed interface UnverifiedObjects {
  /** Those that the last commit added, relative to the tenant's directory. */
  record Added(List<String> names) implements UnverifiedObjects {}

  /** Every part and manifest. */
  record All() implements UnverifiedObjects {}
}
