package dev.tallow.common.store;

import com.google.common.net.UrlEscapers;
import dev.tallow.common.work.Notifications;
import dev.tallow.common.work.Ownership;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries messages between the processes of a site, as objects in a directory of the recipient. A
 * message may be lost, delayed or repeated. Thread-safe.
 */
public final class Mailbox<M> {
  private static final Logger LOG = LoggerFactory.getLogger(Mailbox.class);

  /** A process that has just started, or is cut off, does not know all members. */
  private static final Duration MIN_ABANDONED_AGE = Duration.ofMinutes(10);

  private final Storage storage;
  private final String directory;
  private final Class<M> messageType;
  private final Ownership ownership;
  private final InstantSource clock;
  private Notifications.@Nullable ReadMark lastRead;

  public Mailbox(
      Storage storage,
      String directory,
      Class<M> messageType,
      Ownership ownership,
      InstantSource clock) {
    this.storage = storage;
    this.directory = directory;
    this.messageType = messageType;
    this.ownership = ownership;
    this.clock = clock;
  }

  /** Runs {@code listener}, which must not block, when a message for this process is notified. */
  public void subscribe(Runnable listener) {
    String inbox = formatInbox(ownership.getSelf());
    storage
        .notifications()
        .subscribe(
            inbox,
            topic -> {
              if (topic.equals(inbox)) {
                listener.run();
              }
            });
  }

  /** Sends {@code message}; {@code name} must be unique among the recipient's messages. */
  public void sendMessage(String recipient, String name, M message) throws IOException {
    String inbox = formatInbox(recipient);
    storage
        .objects()
        .replace(inbox + "/" + name, storage.documents().encode(Objects.requireNonNull(message)));
    storage.notifications().publish(inbox);
  }

  /** Deletes each message, then passes it on. Without a notification, it rarely reads storage. */
  public synchronized void receiveMessages(Consumer<M> consumer) throws IOException {
    String inbox = formatInbox(ownership.getSelf());
    Notifications notifications = storage.notifications();
    if (lastRead != null && notifications.isRecent(inbox, lastRead, clock.millis())) {
      return;
    }
    long sequence = notifications.getSequence();
    for (ObjectStore.Entry entry : storage.objects().list(inbox)) {
      String name = inbox + "/" + entry.name();
      Optional<M> message = findMessage(name);
      storage.objects().deleteObject(name);
      message.ifPresent(consumer);
    }
    lastRead = new Notifications.ReadMark(sequence, clock.millis());
  }

  private Optional<M> findMessage(String name) throws IOException {
    try {
      return Optional.of(storage.readDocument(name, messageType));
    } catch (FileNotFoundException | CorruptObjectException | NewerFormatException e) {
      LOG.warn("dropping the unreadable message {}: {}", name, e.toString());
      return Optional.empty();
    }
  }

  /** Deletes the messages for processes that are not members. Only one member does so. */
  public void deleteAbandonedInboxes() throws IOException {
    if (ownership.owns(directory)) {
      List<String> inboxes = ownership.getMembers().stream().map(this::formatInbox).toList();
      for (ObjectStore.Entry entry : storage.objects().list(directory)) {
        if (!inboxes.contains(directory + "/" + entry.name())
            && clock.millis() - entry.modifiedTime() > MIN_ABANDONED_AGE.toMillis()) {
          storage.objects().delete(directory + "/" + entry.name());
        }
      }
    }
  }

  private String formatInbox(String member) {
    return directory + "/to-" + UrlEscapers.urlFormParameterEscaper().escape(member);
  }
}
