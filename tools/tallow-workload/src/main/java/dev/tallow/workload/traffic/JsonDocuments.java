package dev.tallow.workload.traffic;

import dev.tallow.workload.Zipf;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Generates JSON values with realistic repetition. */
final class JsonDocuments {
  private static final List<String> EVENTS =
      List.of(
          "page_view", "click", "scroll", "search", "add_to_cart", "checkout", "login", "logout");
  private static final List<String> COUNTRIES =
      List.of("US", "DE", "GB", "IN", "FR", "BR", "JP", "CA", "AU", "NL", "SE", "ES");
  private static final List<String> PLATFORMS =
      List.of(
          "Windows NT 10.0; Win64; x64",
          "Macintosh; Intel Mac OS X 10_15_7",
          "Linux; Android 14; Pixel 8",
          "iPhone; CPU iPhone OS 17_5 like Mac OS X",
          "X11; Linux x86_64");
  private static final List<String> LICENSES =
      List.of("MIT", "Apache-2.0", "ISC", "BSD-3-Clause", "GPL-3.0-only", "MPL-2.0");
  private static final List<String> VERBS =
      List.of("Fix", "Add", "Update", "Remove", "Refactor", "Bump", "Merge", "Document", "Revert");
  private static final List<String> WORDS = generateWords();

  private final SplittableRandom random;

  JsonDocuments(SplittableRandom random) {
    this.random = random;
  }

  /** Generates an event. A user keeps the same country, browser and address. */
  String generateEvent(int user, long time) {
    JsonDocuments profile = new JsonDocuments(new SplittableRandom(user));
    return "{\"event\":\""
        + draw(EVENTS)
        + "\",\"time\":\""
        + Instant.ofEpochMilli(time)
        + "\",\"user_id\":"
        + user
        + ",\"session_id\":\""
        + Long.toHexString(new SplittableRandom(user + time / 600_000 * 1_000_003).nextLong())
        + "\",\"request_id\":\""
        + drawHex(8)
        + "\",\"url\":\"https://shop.example.com/"
        + drawWords(2, "/")
        + "?item="
        + Zipf.drawIndex(random, 50_000)
        + "\",\"referrer\":\"https://www.example.org/"
        + draw(WORDS)
        + "\",\"user_agent\":\"Mozilla/5.0 ("
        + profile.draw(PLATFORMS)
        + ") AppleWebKit/537.36 (KHTML, like Gecko) Chrome/"
        + profile.random.nextInt(118, 132)
        + ".0.0.0 Safari/537.36\",\"country\":\""
        + profile.draw(COUNTRIES)
        + "\",\"ip\":\"10."
        + profile.random.nextInt(256)
        + "."
        + profile.random.nextInt(256)
        + "."
        + profile.random.nextInt(256)
        + "\",\"duration_ms\":"
        + Zipf.drawIndex(random, 20_000)
        + ",\"status\":"
        + (random.nextInt(30) == 0 ? 404 : 200)
        + "}";
  }

  String generateRecord(long time) {
    int authorIndex = Zipf.drawIndex(random, WORDS.size() - 1);
    String author =
        "{\"name\":\""
            + WORDS.get(authorIndex)
            + " "
            + WORDS.get(authorIndex + 1)
            + "\",\"email\":\""
            + WORDS.get(authorIndex)
            + "@example.com\"}";
    if (random.nextBoolean()) {
      return "{\"commit\":\""
          + drawHex(20)
          + "\",\"parent\":\""
          + drawHex(20)
          + "\",\"author\":"
          + author
          + ",\"committer\":"
          + author
          + ",\"date\":\""
          + Instant.ofEpochSecond(time / 1000 - random.nextInt(86_400))
          + "\",\"subject\":\""
          + draw(VERBS)
          + " "
          + drawWords(random.nextInt(3, 9), " ")
          + "\",\"body\":\""
          + drawWords(Zipf.drawIndex(random, 80), " ")
          + "\",\"files\":["
          + repeat(
              random.nextInt(1, 5), ",", () -> "\"src/main/java/" + drawWords(3, "/") + ".java\"")
          + "]}";
    }
    String name = drawWords(2, "-");
    return "{\"name\":\""
        + name
        + "\",\"version\":\""
        + drawVersion()
        + "\",\"description\":\""
        + drawWords(random.nextInt(4, 16), " ")
        + "\",\"license\":\""
        + draw(LICENSES)
        + "\",\"author\":"
        + author
        + ",\"repository\":{\"type\":\"git\",\"url\":\"https://git.example.com/"
        + WORDS.get(authorIndex)
        + "/"
        + name
        + ".git\"},\"dependencies\":{"
        + repeat(
            Zipf.drawIndex(random, 16),
            ",",
            () -> "\"" + draw(WORDS) + "\":\"^" + drawVersion() + "\"")
        + "},\"shasum\":\""
        + drawHex(20)
        + "\"}";
  }

  private String drawVersion() {
    return repeat(3, ".", () -> Integer.toString(Zipf.drawIndex(random, 12)));
  }

  private String drawWords(int count, String separator) {
    return repeat(count, separator, () -> draw(WORDS));
  }

  private String drawHex(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }

  private String draw(List<String> choices) {
    return choices.get(Zipf.drawIndex(random, choices.size()));
  }

  private static String repeat(int count, String separator, Supplier<String> generator) {
    return IntStream.range(0, count)
        .mapToObj(index -> generator.get())
        .collect(Collectors.joining(separator));
  }

  private static List<String> generateWords() {
    JsonDocuments generator = new JsonDocuments(new SplittableRandom(1));
    List<String> onsets = List.of("t s r n c l d m p b f g v h w st pr tr ch k".split(" "));
    List<String> rimes = List.of("e a i o u er in on es or an en ing ed at".split(" "));
    return IntStream.range(0, 8000)
        .mapToObj(
            rank ->
                repeat(
                    rank < 40 ? 1 : generator.random.nextInt(2, 5),
                    "",
                    () -> generator.draw(onsets) + generator.draw(rimes)))
        .toList();
  }
}
