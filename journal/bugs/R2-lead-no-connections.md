# A server with `max_connections = 0` started

- **Found by:** a tester of the doors (a model).
- **How it showed:** a gateway said that it was ready, and took no connection.
- **Cause:** nothing checked the number.
- **Fix:** `Server::bind` refuses it, for every kind of node.
- **Test:** `a_server_that_could_take_no_connection_does_not_start`.
