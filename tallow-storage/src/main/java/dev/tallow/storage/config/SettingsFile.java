package dev.tallow.storage.config;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLParser;
import dev.tallow.core.config.ConfigException;
import dev.tallow.core.config.LinkSettings;
import dev.tallow.core.config.Setting;
import dev.tallow.core.config.Settings;
import dev.tallow.core.config.SiteSettings;
import dev.tallow.core.config.SpoolSettings;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The configuration file, whose keys may be nested or dotted. Supplies its newest valid content.
 */
public final class SettingsFile implements Supplier<Settings> {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsFile.class);
  private static final long MAX_FILE_BYTES = 2 << 20;
  private static final YAMLMapper MAPPER = new YAMLMapper();

  private final Path path;
  private final Map<String, String> overrides;
  private byte[] content;
  private volatile Settings settings;

  /**
   * Reads the file.
   *
   * @param overrides values by dotted key that take precedence over the file
   * @throws ConfigException if the file is unreadable or invalid
   */
  public SettingsFile(Path path, Map<String, String> overrides) {
    this.path = path;
    this.overrides = overrides;
    this.content = readContent(path);
    this.settings = parse(path, content, overrides);
  }

  @Override
  public Settings get() {
    return settings;
  }

  /** Applies changes to the file. After an invalid change, the previous settings stay in force. */
  public synchronized void reload() {
    try {
      byte[] current = readContent(path);
      if (!Arrays.equals(current, content)) {
        content = current;
        Settings parsed = parse(path, current, overrides);
        requireSameKeysPresent(parsed);
        settings = parsed;
        LOG.info("applied changes in {}", path);
      }
    } catch (ConfigException e) {
      LOG.error("keeping the previous configuration: {}", e.getMessage());
    }
  }

  /** A file that an editor has half written lacks required keys. */
  private void requireSameKeysPresent(Settings parsed) {
    for (Setting<?> required :
        List.of(
            SpoolSettings.CAP,
            LinkSettings.BANDWIDTH,
            SiteSettings.SPOOL,
            SiteSettings.REPOSITORY)) {
      if (settings.find(required).isPresent()) {
        parsed.get(required);
      }
    }
  }

  private static byte[] readContent(Path path) {
    try {
      if (Files.size(path) > MAX_FILE_BYTES) {
        throw new ConfigException(
            "configuration file " + path + " exceeds " + MAX_FILE_BYTES + " bytes");
      }
      return Files.readAllBytes(path);
    } catch (IOException e) {
      throw new ConfigException(
          "cannot read configuration file "
              + path
              + " ("
              + e.getClass().getSimpleName()
              + "); pass --config FILE or set TALLOW_CONFIG");
    }
  }

  private static Settings parse(Path path, byte[] content, Map<String, String> overrides) {
    try {
      refuseAliases(content);
      Map<String, String> texts = readValues(content);
      Set<String> overriddenKeys =
          overrides.keySet().stream().map(Settings::normalizeKey).collect(Collectors.toSet());
      texts.keySet().removeIf(key -> overriddenKeys.contains(Settings.normalizeKey(key)));
      texts.putAll(overrides);
      return new Settings(texts);
    } catch (JacksonException e) {
      String hint =
          new String(content, StandardCharsets.UTF_8).contains("\u00A0")
              ? "it has a no-break space (U+00A0), which YAML does not treat as a space: "
              : "";
      throw new ConfigException(path + " is not valid YAML: " + hint + e.getOriginalMessage());
    } catch (IOException | ConfigException e) {
      throw new ConfigException(path + ": " + e.getMessage());
    }
  }

  /** Jackson reads an alias as its name, so the pattern {@code *_tmp} would become {@code _tmp}. */
  private static void refuseAliases(byte[] content) throws IOException {
    try (YAMLParser parser = MAPPER.getFactory().createParser(content)) {
      while (parser.nextToken() != null) {
        if (parser.isCurrentAlias()) {
          throw new ConfigException(
              "line %d has the YAML alias *%s; aliases are not supported, so quote a value that starts with *"
                  .formatted(parser.currentTokenLocation().getLineNr(), parser.getText()));
        }
      }
    }
  }

  private static Map<String, String> readValues(byte[] content) throws IOException {
    try (JsonParser parser = MAPPER.createParser(content)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new ConfigException("expected keys with values, such as 'log.cap: 4TB'");
      }
      Map<String, String> texts = new LinkedHashMap<>();
      readMapping(parser, "", texts);
      if (parser.nextToken() != null) {
        throw new ConfigException("expected one YAML document; remove the second '---'");
      }
      return texts;
    }
  }

  /** Merges repeated mappings, so that a second {@code tenants:} block can be appended. */
  private static void readMapping(JsonParser parser, String prefix, Map<String, String> texts)
      throws IOException {
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String key = prefix + parser.currentName();
      if (parser.nextToken() == JsonToken.START_OBJECT) {
        readMapping(parser, key + ".", texts);
      } else {
        addValue(key, MAPPER.readTree(parser), texts);
      }
    }
  }

  private static void addValue(String key, JsonNode node, Map<String, String> texts) {
    if (node.isNull()) {
      throw new ConfigException(
          "configuration key " + key + " has no value; set one or remove the key");
    }
    String text =
        node.isArray()
            ? node.valueStream().map(JsonNode::asText).collect(Collectors.joining(","))
            : node.asText();
    if (texts.put(key, text) != null) {
      throw new ConfigException("configuration key " + key + " is set twice; remove one value");
    }
  }
}
