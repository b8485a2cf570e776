package io.leglock.runtime.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import org.junit.jupiter.api.Test;

class ApiResponseTest {
  @Test
  void writesADecimalWithoutAnExponent() {
    byte[] json = ApiResponse.encodeJson(out -> out.writeNumber(new BigDecimal("0.00000001")));

    assertThat(new String(json, UTF_8)).isEqualTo("0.00000001\n");
  }
}
