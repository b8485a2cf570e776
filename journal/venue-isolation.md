# What a venue may hold

On a92b405 one HTTP client sent the admin or service token to every process, and one CA signed every
certificate with its host name. A mock venue received a token that traded, and a venue's certificate
verified against `ca.pem` (`VenueIsolationEndToEndTest`).

| Certificate option | Result |
|---|---|
| Check the common name | The binary protocol does. curl and FIX engines do not. |
| No host name in a venue's certificate | A FIX engine that checks only the chain still accepts it. |
| No `serverAuth` usage for venues | Venues are servers, so every verifier would need custom code. |
| **A second CA** | Chosen: it works with every client. |

The upgrade cannot keep the old CA for coordinators, because the venues keep their old certificates and
there is no revocation. So it replaces `ca.pem`.

For requests to a venue, signing with a key derived from the token needs a new config format, and client
certificates need TLS. A random token per venue needs neither. The HTTP client takes a process instead
of a URL, so no caller can choose the wrong credential.

Relatives that this found: the distributed audit needed `admin.token` on venue hosts and accepted a venue
as a checker of all ledgers, and the operator page buffered a venue's response without a limit.

Not closed: HTTPS checks a venue's host, not its name. A venue that takes the port of another on the same
host can receive that venue's token.
