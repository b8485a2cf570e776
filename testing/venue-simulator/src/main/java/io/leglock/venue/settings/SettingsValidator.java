package io.leglock.venue.settings;

import io.leglock.runtime.config.VenueConfig;
import java.util.Map;

/** Lets a command reject a config that no simulated venue could run. */
public final class SettingsValidator implements VenueConfig.SectionValidator {
  @Override
  public void validateSections(Map<String, Object> latency, Map<String, Object> books) {
    VenueSettings.parseOverrides(Map.of("latency", latency, "books", books));
  }
}
