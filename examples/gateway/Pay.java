import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Pays once through `nerova gateway`, with only the standard library of Java 17. It exits with 0 only if the ID is paid.
 *
 * <pre>java Pay.java URL TOKEN_FILE FROM TO ASSET AMOUNT PAYMENT_ID</pre>
 */
public class Pay {
    public static void main(String[] arguments) throws IOException, InterruptedException {
        if (arguments.length != 7) {
            System.err.println("usage: java Pay.java URL TOKEN_FILE FROM TO ASSET AMOUNT PAYMENT_ID");
            System.exit(2);
        }
        String body = "{\"from\": %s, \"to\": %s, \"asset\": %s, \"amount\": %s, \"payment_id\": %s}".formatted(
                quote(arguments[2]), quote(arguments[3]), quote(arguments[4]), quote(arguments[5]), quote(arguments[6]));
        HttpRequest request = HttpRequest.newBuilder(URI.create(arguments[0] + "/v1/payments"))
                .header("Authorization", "Bearer " + Files.readString(Path.of(arguments[1])).strip())
                .header("Content-Type", "application/json")
                .timeout(Duration.ofSeconds(90))
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> response = sendUntilKnown(request);
        System.out.print(response.body());
        System.exit(response.statusCode() == 200 ? 0 : 1);
    }

    /** The payment ID makes a repetition safe, at any copy of the gateway. */
    static HttpResponse<String> sendUntilKnown(HttpRequest request) throws InterruptedException {
        HttpClient client = HttpClient.newHttpClient();
        while (true) {
            try {
                HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
                int status = response.statusCode();
                if (status != 202 && status != 429 && status < 500) {
                    return response;
                }
                System.err.print("Repeating after " + response.body());
            } catch (IOException error) {
                System.err.println("Repeating after " + error);
            }
            Thread.sleep(500);
        }
    }

    static String quote(String text) {
        return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }
}
