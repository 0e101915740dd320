package dev.tallow.operations.access;

import com.google.common.hash.Hashing;
import dev.tallow.common.config.ApiSettings;
import dev.tallow.common.config.ConfigException;
import dev.tallow.common.config.Setting;
import dev.tallow.common.config.Settings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * API tokens. Each token has a source form, derived by a one-way function, which is all that the
 * source site ever stores or receives. The remote site accepts a source form for reading only, so
 * nothing that a compromised source learns can change the repository.
 */
public final class Tokens {
  private static final String PREFIX = "tallow_";
  private static final String SOURCE_PREFIX = PREFIX + "source_";
  private static final Pattern FORMAT = Pattern.compile("tallow_(source_)?[0-9a-f]{64}");
  private static final int SECRET_BYTES = 32;
  private static final int MAX_FILE_BYTES = 256;

  private Tokens() {}

  public static String generateToken() {
    byte[] secret = new byte[SECRET_BYTES];
    new SecureRandom().nextBytes(secret);
    return PREFIX + HexFormat.of().formatHex(secret);
  }

  public static boolean isSourceForm(String token) {
    return token.startsWith(SOURCE_PREFIX);
  }

  public static String toSourceForm(String token) {
    return isSourceForm(token) ? token : SOURCE_PREFIX + computeSha256(token);
  }

  /** Returns what is stored of a token, which is the same for both of its forms. */
  public static String computeHash(String token) {
    return computeSha256(toSourceForm(token));
  }

  /** Writes a new installation token, and its source form for the agents. Overwrites nothing. */
  public static void generateFiles(Path tokenFile, Path sourceTokenFile) throws IOException {
    String token = generateToken();
    writeFile(tokenFile, token);
    writeFile(sourceTokenFile, toSourceForm(token));
  }

  /** Creates a file that only its owner can read. */
  public static void writeFile(Path file, String token) throws IOException {
    Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Files.writeString(file, token + "\n");
  }

  /** Reads a client's token: that of {@code api.token-file} if it is set, else the agents'. */
  public static String readClientToken(Settings settings) {
    boolean isSourceClient =
        settings.find(ApiSettings.TOKEN_FILE).isEmpty()
            && settings.find(ApiSettings.SOURCE_TOKEN_FILE).isPresent();
    return readFile(
        settings, isSourceClient ? ApiSettings.SOURCE_TOKEN_FILE : ApiSettings.TOKEN_FILE);
  }

  /** Reads the token in the file that {@code setting} names, or throws {@link ConfigException}. */
  public static String readFile(Settings settings, Setting<String> setting) {
    Path file = Path.of(settings.get(setting));
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAX_FILE_BYTES), StandardCharsets.UTF_8);
      String token = text.replace("\uFEFF", "").strip();
      if (!FORMAT.matcher(token).matches()) {
        throw new ConfigException(
            "%s %s holds no token; expected one line that starts with %s"
                .formatted(setting.key(), file, PREFIX));
      }
      return token;
    } catch (IOException e) {
      throw new ConfigException(
          "cannot read %s %s (%s); see docs/security.md"
              .formatted(setting.key(), file, e.getClass().getSimpleName()));
    }
  }

  private static String computeSha256(String text) {
    return Hashing.sha256().hashString(text, StandardCharsets.UTF_8).toString();
  }
}
