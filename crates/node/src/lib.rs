//! Sockets, TLS, timers and the store's client.
