package dev.tallow.tests.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.tallow.tests.harness.ExternalProgram;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URLConnection;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.assertj.core.api.InstanceOfAssertFactories;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.openqa.selenium.By;
import org.openqa.selenium.Dimension;
import org.openqa.selenium.WebDriverException;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;

/** The dashboard's scripts in Chromium, against an API whose responses each test sets. */
class DashboardPageIT {
  private static ChromeDriver browser;

  private final Map<String, String> responsesByRoute = new ConcurrentHashMap<>();
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private final List<String> postedBodies = new CopyOnWriteArrayList<>();
  private final Semaphore eventPermits = new Semaphore(1 << 20);
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private HttpServer server;

  @BeforeAll
  static void startBrowser(@TempDir Path directory) throws IOException {
    browser = ExternalProgram.startBrowser(directory);
  }

  @AfterAll
  static void stopBrowser() {
    if (browser != null) {
      browser.quit();
    }
  }

  @BeforeEach
  void startServer() throws IOException {
    responsesByRoute.put("session", "{'role':'operator'}");
    responsesByRoute.put("timeline", "{'restorable':[],'gaps':[],'fulls':[],'incrementals':[]}");
    setStatus(true, formatTenant("acme", 1));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::sendResponse);
    server.setExecutor(executor);
    server.start();
  }

  @AfterEach
  void stopServer() {
    browser.get("about:blank");
    executor.shutdownNow();
    server.stop(0);
  }

  @Test
  void secondClickAfterTheResponseStartsNoRestore() {
    openPage("&tenant=acme", "#restores", "No restores");
    findElement("#restore-namespace").sendKeys("copy");
    browser.executeScript(
        "window.submitCount = 0; document.addEventListener('submit', () => window.submitCount++)");
    findElement("#start-restore").click();
    createWait().until(() -> findElement("#start-restore").isEnabled());

    findElement("#start-restore").click();

    assertThat(browser.executeScript("return window.submitCount")).isEqualTo(1L);
    assertThat(requests).containsOnlyOnce("POST /v1/restores");
  }

  /** The server selects the history of a name, and restores an id as it is. */
  @ParameterizedTest
  @ValueSource(strings = {"acme", "acme@1"})
  void restoreNamesTheTenantAsThePageDoes(String nameOrId) {
    openPage("&tenant=" + nameOrId, "#restores", "No restores");
    findElement("#restore-namespace").sendKeys("copy");

    findElement("#start-restore").click();

    createWait().until(() -> !postedBodies.isEmpty());
    assertThat(postedBodies.get(0)).contains("\"tenant\":\"" + nameOrId + "\"");
  }

  @Test
  void focusStaysOnTheButtonOfItsJob() {
    setJobs("r1", "r2");
    openPage("&tenant=acme", "#restores", "r1");
    browser.executeScript("document.querySelector('button[value=r1]').focus()");

    setJobs("r1", "r2", "r3");
    refreshUntil("#restores", "r3");
    assertThat(browser.executeScript("return document.activeElement.value")).isEqualTo("r1");

    setJobs("r0", "r1");
    refreshUntil("#restores", "r0");
    assertThat(browser.executeScript("return document.activeElement.value")).isEqualTo("r1");
    assertThat(listTexts("#restores td:first-child")).containsExactly("r1", "r0");
  }

  @Test
  void pageOfAnIdListsTheJobsOfThatId() {
    openPage("&tenant=acme@1", "#restores", "No restores");

    assertThat(requests).contains("GET /v1/restores?tenant=acme%401");
  }

  @Test
  void tenantsOfOneStateAreOrderedByAgeAndAFrozenOrderIsAnnounced() {
    setStatus(true, formatTenant("acme", 400), formatTenant("zeta", 9000));
    openPage("", "#tenants", "zeta");
    assertThat(listTexts("#tenants td.name")).containsExactly("zeta", "acme");
    assertThat(findElement("#overview").getText()).doesNotContain("frozen");

    browser.executeScript("document.querySelector('#tenants a').focus()");
    setStatus(true, formatTenant("acme", 86_400 * 9), formatTenant("zeta", 9000));
    refreshUntil("#tenants", "9 d");

    assertThat(listTexts("#tenants td.name")).containsExactly("zeta", "acme");
    assertThat(findElement("#overview").getText()).contains("frozen");
  }

  @Test
  void linkOutageShowsNoRateAndNoVerdictOnTheSource() {
    setStatus(false, formatTenant("acme", 400));
    responsesByRoute.put(
        "backups",
        """
        [{'id':'f1','state':'running','started':0,'progress':{'phase':'transferring',
        'done_bytes':1,'total_bytes':4,'bytes_per_second':5000,'eta_seconds':7}}]""");

    openPage("&tenant=acme", "#running-full", "25%");

    assertThat(findElement("#running-full").getText()).doesNotContain("kB/s", "7.0 s");
    assertThat(findElement("#sites").getText()).contains("Source unreachable", "Link down");
  }

  @Test
  void overviewSaysThatTheLinkIsTheLimit() {
    responsesByRoute.put(
        "link", "[{'time':'2026-03-01T12:00:00Z','up':true,'rates':{'full':5},'bandwidth':9}]");
    openPage("", "#link-rate", " of ");
    assertThat(findElement("#link-rate").getText()).doesNotContain("limit");

    responsesByRoute.compute(
        "status", (route, body) -> body.replace("'up':true", "'up':true,'limited':true"));

    refreshUntil("#link-rate", "The link is the limit");
  }

  @ParameterizedTest
  @ValueSource(ints = {1024, 1280, 1920})
  void labelsOfTheTimeAxisDoNotOverlap(int width) {
    Dimension size = browser.manage().window().getSize();
    browser.manage().window().setSize(new Dimension(width, size.getHeight()));
    try {
      openPage("", "#tenants", "acme");

      Object overlaps =
          browser.executeScript(
              """
              const labels = [...document.querySelectorAll('#tenants .axis span')]
                .map((label) => label.getBoundingClientRect()).filter((box) => box.width > 0);
              return labels.map((box, index) => index > 0 && box.left < labels[index - 1].right)""");
      assertThat(overlaps).asInstanceOf(InstanceOfAssertFactories.LIST).containsOnly(false);
    } finally {
      browser.manage().window().setSize(size);
    }
  }

  @Test
  void statusThatWaitedForAnotherResponseIsMarkedAsOutdated() {
    eventPermits.drainPermits();
    openPage("", "#connection", "has not answered");
    browser.executeScript(
        """
        new MutationObserver(() => (window.isStale ??= document.body.classList.contains('stale')))
          .observe(document.getElementById('tenants'), { childList: true })""");

    eventPermits.release();

    waitForText("#tenants", "acme");
    assertThat(browser.executeScript("return window.isStale")).isEqualTo(true);
  }

  @Test
  void tenantPageShowsAMissedTargetALossAtTheSourceAndEarlierIds() {
    setStatus(true, formatTenant("acme", 400));
    responsesByRoute.put("ids", "['acme@0','acme@1']");
    responsesByRoute.put(
        "events",
        """
        [{'time':0,'type':'cap_breach','consumer':'backup','message':'evicted',
        'gap_from':'2026-03-01T11:00:00Z','gap_to':'2026-03-01T11:30:00Z'}]""");

    openPage("&tenant=acme", "#gaps", "evicted");

    assertThat(listTexts("#tenant-figures .missed")).singleElement().asString().contains("6 min");
    assertThat(listTexts("#other-ids a")).containsExactly("acme@0");
  }

  @Test
  void formTakesThePagesTimeFormatAndReturnsToTheRemoteSite() {
    openPage("&tenant=acme", "#restores", "No restores");
    findElement("#restore-point option[value=time]").click();
    findElement("#restore-value").sendKeys("2026-03-01 11:59:00");
    findElement("#restore-namespace").sendKeys("copy");
    findElement("#restore-site option[value=source]").click();

    findElement("#start-restore").click();

    createWait().until(() -> findElement("#restore-site option[value=remote]").isSelected());
    assertThat(postedBodies.get(0)).contains("\"2026-03-01 11:59:00Z\"", "\"source\"");
  }

  @Test
  void errorAfterANavigationStaysOffTheOtherTenantsPage() {
    openPage("&tenant=acme", "#restores", "No restores");
    findElement("#restore-namespace").sendKeys("copy");
    browser.executeScript(
        """
        const send = window.fetch;
        window.fetch = (path, options) => options.method === 'POST'
          ? new Promise((resolve, reject) => (window.failPost = reject)) : send(path, options)""");
    findElement("#start-restore").click();
    setStatus(true, formatTenant("zeta", 1));
    browser.executeScript("location.hash = 'tenant=zeta'");
    waitForText("#tenant-name", "zeta");

    browser.executeScript("window.failPost(new Error())");

    createWait().until(() -> findElement("#start-restore").isEnabled());
    assertThat(findElement("#restore-error").getText()).isEmpty();
  }

  @Test
  void deadServerLeavesTheLastDataOfEachPageWithItsAge() {
    openPage("", "#tenants", "acme");
    findElement("#tenants a").click();
    waitForText("#tenant-name", "acme");
    server.stop(0);

    findElement("#tenant a").click();

    waitForText("#tenants", "acme");
    assertThat(findElement("#connection").getText()).containsPattern("The data is .* old");
  }

  private void setStatus(boolean isLinkUp, String... tenants) {
    responsesByRoute.put(
        "status",
        """
        {'time':'2026-03-01T12:00:00Z','link':{'up':%s},'source_reachable':%1$s,
        'remote_reachable':true,'problems':[],'tenants':[%s]}"""
            .formatted(isLinkUp, String.join(",", tenants)));
  }

  private static String formatTenant(String name, int ageSeconds) {
    return """
        {'name':'%s','id':'%1$s@1','state':'stalled','recovery_point_age_seconds':%d,
        'target_seconds':300}"""
        .formatted(name, ageSeconds);
  }

  private void setJobs(String... ids) {
    responsesByRoute.put(
        "restores",
        List.of(ids).stream()
            .map(
                "{'id':'%s','tenant':'acme','state':'running','progress':0,'warnings':[]}"
                    ::formatted)
            .toList()
            .toString());
  }

  private void sendResponse(HttpExchange exchange) throws IOException {
    requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
    if (exchange.getRequestMethod().equals("POST")) {
      postedBodies.add(new String(exchange.getRequestBody().readAllBytes(), UTF_8));
    }
    String path = exchange.getRequestURI().getPath();
    String name = path.substring(path.lastIndexOf('/') + 1);
    try (exchange) {
      byte[] body;
      if (path.startsWith("/v1/")) {
        eventPermits.acquire(name.equals("events") ? 1 : 0);
        body = responsesByRoute.getOrDefault(name, "[]").replace('\'', '"').getBytes(UTF_8);
      } else {
        body =
            Resources.toByteArray(Resources.getResource("dev/tallow/server/api/dashboard/" + name));
        exchange
            .getResponseHeaders()
            .set("Content-Type", URLConnection.guessContentTypeFromName(name));
      }
      exchange.sendResponseHeaders(200, body.length);
      exchange.getResponseBody().write(body);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void openPage(String fragment, String selector, String expected) {
    browser.get(
        "http://127.0.0.1:%d/index.html#token=t%s"
            .formatted(server.getAddress().getPort(), fragment));
    waitForText(selector, expected);
  }

  private static void refreshUntil(String selector, String expected) {
    browser.executeScript("window.dispatchEvent(new Event('refresh'))");
    waitForText(selector, expected);
  }

  private static void waitForText(String selector, String expected) {
    createWait()
        .untilAsserted(() -> assertThat(findElement(selector).getText()).contains(expected));
  }

  private static ConditionFactory createWait() {
    return await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptionsInstanceOf(WebDriverException.class);
  }

  private static WebElement findElement(String selector) {
    return browser.findElement(By.cssSelector(selector));
  }

  private static List<String> listTexts(String selector) {
    // One script, because a refresh can replace the elements between two calls.
    Object texts =
        browser.executeScript(
            "return [...document.querySelectorAll(arguments[0])].map((cell) => cell.innerText)",
            selector);
    return ((List<?>) texts).stream().map(String::valueOf).toList();
  }
}
