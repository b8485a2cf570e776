package io.leglock.checker.remote;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/**
 * A histogram as a JSON array: its significant digits, then for each occupied bucket the increase
 * of the value and the count. These small numbers compress well.
 */
final class HistogramJson {
  private HistogramJson() {}

  static SimpleModule createModule() {
    return new SimpleModule()
        .addSerializer(Histogram.class, new Serializer())
        .addDeserializer(Histogram.class, new Deserializer());
  }

  private static final class Serializer extends JsonSerializer<Histogram> {
    @Override
    public void serialize(Histogram histogram, JsonGenerator json, SerializerProvider provider)
        throws IOException {
      json.writeStartArray();
      json.writeNumber(histogram.getNumberOfSignificantValueDigits());
      long previousValue = 0;
      for (HistogramIterationValue bucket : histogram.recordedValues()) {
        json.writeNumber(bucket.getValueIteratedTo() - previousValue);
        json.writeNumber(bucket.getCountAtValueIteratedTo());
        previousValue = bucket.getValueIteratedTo();
      }
      json.writeEndArray();
    }
  }

  private static final class Deserializer extends JsonDeserializer<Histogram> {
    @Override
    public Histogram deserialize(JsonParser json, DeserializationContext context)
        throws IOException {
      long[] numbers = context.readValue(json, long[].class);
      Histogram histogram = new Histogram((int) numbers[0]);
      long value = 0;
      for (int index = 1; index < numbers.length; index += 2) {
        value += numbers[index];
        histogram.recordValueWithCount(value, numbers[index + 1]);
      }
      return histogram;
    }
  }
}
