package io.leglock.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import io.leglock.operations.Polling;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.openqa.selenium.By;
import org.openqa.selenium.OutputType;
import org.openqa.selenium.WebElement;
import org.openqa.selenium.chrome.ChromeDriver;
import org.openqa.selenium.chrome.ChromeDriverService;
import org.openqa.selenium.chrome.ChromeOptions;

/** Chromium from PATH, confined to loopback. Without it, the calling test is skipped. */
final class HeadlessBrowser implements AutoCloseable {
  final ChromeDriver driver;

  HeadlessBrowser() {
    ChromeOptions options = new ChromeOptions().setBinary(findExecutable("chromium"));
    options.addArguments(
        "--headless",
        "--window-size=1400,1400",
        "--disable-gpu",
        "--disable-quic",
        "--disable-background-networking",
        "--disable-component-update",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
    if ("root".equals(System.getProperty("user.name"))) {
      options.addArguments("--no-sandbox");
    }
    // The browser's trust store lacks the CA of a test cluster.
    options.setAcceptInsecureCerts(true);
    driver =
        new ChromeDriver(
            new ChromeDriverService.Builder()
                .usingDriverExecutable(findExecutable("chromedriver"))
                .build(),
            options);
  }

  void typeText(String selector, String text) {
    WebElement input = driver.findElement(By.cssSelector(selector));
    input.clear();
    input.sendKeys(text);
  }

  /** Waits until the visible text of the element at {@code selector} contains {@code regex}. */
  void waitForText(String selector, String regex) {
    Polling.waitUntilClear(
        CliCluster.TIMEOUT,
        () -> {
          String text = driver.findElement(By.cssSelector(selector)).getText();
          return Pattern.compile(regex).matcher(text).find()
              ? null
              : selector + " is \"" + text + "\": expected " + regex;
        });
  }

  /** Saves a screenshot at three widths, and asserts that nothing is cut off at any of them. */
  void saveScreenshot(String name) throws IOException {
    Path directory = Files.createDirectories(Path.of("target", "screenshots"));
    for (int width : List.of(390, 920, 1400)) {
      driver.executeCdpCommand(
          "Emulation.setDeviceMetricsOverride",
          Map.of("width", width, "height", 3_200 - width, "deviceScaleFactor", 1, "mobile", false));
      Files.write(
          directory.resolve(name + "-" + width + ".png"), driver.getScreenshotAs(OutputType.BYTES));
      Object clippedElements =
          driver.executeScript(
              """
        return [...document.querySelectorAll('html, .card, .scroll, #alerts')]
          .filter((element) => element.scrollWidth > element.clientWidth
            || (innerWidth === 390 && element.matches('#alerts, .scroll:not(#overdue-locks)')
              && element.scrollHeight > element.clientHeight))
          .map((element) => element.id || element.innerText.slice(0, 40));
        """);
      assertThat((List<?>) clippedElements).as("elements cut off at %d px", width).isEmpty();
    }
  }

  @Override
  public void close() {
    driver.quit();
  }

  private static File findExecutable(String name) {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator))
        .map(directory -> new File(directory, name))
        .filter(File::canExecute)
        .findFirst()
        .orElseGet(() -> abort(name + " is not on PATH"));
  }
}
