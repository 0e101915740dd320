package dev.tallow.common.objectstore;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tallow.common.store.ObjectStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ObjectNameTest {
  private static final byte[] CONTENT = {1};

  @TempDir private Path directory;

  /** Reads the object that another process stored for a non-ASCII tenant, and stores another. */
  static final class NonAsciiClient {
    private NonAsciiClient() {}

    public static void main(String[] arguments) throws IOException {
      ObjectStore store = new FileObjectStore(Path.of(arguments[0]));
      store.create("tenants/café@1/" + arguments[1], CONTENT);
      assertThat(listNames(store, "tenants")).containsExactly("café@1");
      assertThat(store.read("tenants/café@1/C.UTF-8")).isEqualTo(CONTENT);
    }
  }

  @Test
  void namesAreTheSameUnderTheCLocale() throws Exception {
    for (String locale : List.of("C.UTF-8", "C")) {
      ProcessBuilder builder =
          new ProcessBuilder(
              ProcessHandle.current().info().command().orElseThrow(),
              "-cp",
              System.getProperty("java.class.path"),
              NonAsciiClient.class.getName(),
              directory.toString(),
              locale);
      builder.environment().put("LC_ALL", locale);
      Process process = builder.redirectErrorStream(true).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertThat(process.waitFor()).as("exit code under %s: %s", locale, output).isZero();
    }
  }

  @Test
  void componentsOfAnyLengthAreStoredListedAndDeleted() throws IOException {
    ObjectStore store = new LongNameStore(new FileObjectStore(directory));
    List<String> names =
        List.of("n", "n".repeat(255), "n".repeat(256), "n".repeat(300), "表".repeat(85) + "@1");
    for (String name : names) {
      assertThat(store.create("tenants/" + name + "/" + name, CONTENT)).isTrue();
    }

    assertThat(listNames(store, "tenants/")).isEqualTo(names);
    for (String name : names) {
      assertThat(listNames(store, "tenants/" + name)).containsExactly(name);
      assertThat(store.read("tenants/" + name + "/" + name)).isEqualTo(CONTENT);
      store.delete("tenants/" + name);
    }
    assertThat(store.list("tenants")).isEmpty();
    assertThat(listNames(store, "")).containsExactly("tenants");
  }

  private static List<String> listNames(ObjectStore store, String name) throws IOException {
    return store.list(name).stream().map(ObjectStore.Entry::name).toList();
  }
}
