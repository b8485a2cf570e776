package io.leglock.runtime.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.StreamWriteFeature;
import io.netty.buffer.Unpooled;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An immutable response, which any thread may create. */
public final class ApiResponse {
  public static final String JSON_TYPE = "application/json";

  private static final JsonFactory JSON_FACTORY =
      JsonFactory.builder().enable(StreamWriteFeature.WRITE_BIGDECIMAL_AS_PLAIN).build();

  public interface JsonWriter {
    void writeJson(JsonGenerator out) throws IOException;
  }

  private final HttpResponseStatus status;
  private final String contentType;
  private final Supplier<byte[]> bodyEncoder;
  private final Map<CharSequence, String> extraHeaders;

  /** If it is not null, it writes the response. */
  private final @Nullable Consumer<ResponseStream> streamWriter;

  public ApiResponse(
      HttpResponseStatus status,
      String contentType,
      byte[] body,
      Map<CharSequence, String> extraHeaders) {
    this(status, contentType, () -> body, extraHeaders, null);
  }

  private ApiResponse(
      HttpResponseStatus status,
      String contentType,
      Supplier<byte[]> bodyEncoder,
      Map<CharSequence, String> extraHeaders,
      @Nullable Consumer<ResponseStream> streamWriter) {
    this.streamWriter = streamWriter;
    this.status = status;
    this.contentType = contentType;
    this.bodyEncoder = bodyEncoder;
    this.extraHeaders = extraHeaders;
  }

  public static ApiResponse ofBytes(String contentType, byte[] body) {
    return new ApiResponse(HttpResponseStatus.OK, contentType, body, Map.of());
  }

  public static ApiResponse ofJson(JsonWriter writer) {
    return ofBytes(JSON_TYPE, encodeJson(writer));
  }

  public static ApiResponse ofJson(HttpResponseStatus status, JsonWriter writer) {
    return new ApiResponse(status, JSON_TYPE, encodeJson(writer), Map.of());
  }

  /** The connection's event loop runs {@code writer}, which offloads the client's single thread. */
  public static ApiResponse ofDeferredJson(
      JsonWriter writer, Map<CharSequence, String> extraHeaders) {
    return new ApiResponse(
        HttpResponseStatus.OK, JSON_TYPE, () -> encodeJson(writer), extraHeaders, null);
  }

  /** The connection's event loop runs {@code writer} once the earlier responses are written. */
  public static ApiResponse ofStream(String contentType, Consumer<ResponseStream> writer) {
    return new ApiResponse(HttpResponseStatus.OK, contentType, () -> new byte[0], Map.of(), writer);
  }

  /** Returns one line, with its line feed. */
  public static byte[] encodeJson(JsonWriter writer) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (JsonGenerator out = JSON_FACTORY.createGenerator(bytes)) {
      writer.writeJson(out);
      out.writeRaw('\n');
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  FullHttpResponse toHttpResponse(boolean includeBody) {
    byte[] body = bodyEncoder.get();
    FullHttpResponse response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1,
            status,
            includeBody ? Unpooled.wrappedBuffer(body) : Unpooled.EMPTY_BUFFER);
    addHeaders(response, contentType).addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    extraHeaders.forEach(response.headers()::add);
    return response;
  }

  /** Returns null unless this response is a stream. */
  @Nullable ResponseStream startStream(SocketChannel channel) {
    if (streamWriter == null) {
      return null;
    }
    ResponseStream stream = new ResponseStream(channel, contentType);
    streamWriter.accept(stream);
    return stream;
  }

  static HttpHeaders addHeaders(HttpResponse response, String contentType) {
    return response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .add(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
        .add("x-content-type-options", "nosniff");
  }
}
