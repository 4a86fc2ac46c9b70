# vanished-clients

- Found by: a script that drops the packets of clients of all three protocols, and then kills them.
- Symptom: Some connections stayed open for 16 minutes.
- Cause: TCP sends no keepalive probe while data is unacknowledged. A heartbeat or a response was retransmitted for 15 minutes.
- Options: An idle timeout in each protocol would close the native client's idle connections, and needs three mechanisms. `TCP_USER_TIMEOUT` is one line for every listener.
- Fix: Accepted sockets have a `TCP_USER_TIMEOUT` of 150 s, the time that keepalive already took.
- Test: `SocketsTest` checks the option, because the wait is too long for the build.
- Cost: A client that is stopped with a full socket for 150 s must connect again.
