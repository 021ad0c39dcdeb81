//! Inputs that are lists of messages, each after its length.

use regraft_circuit::codec::{Reader, put_bytes};

pub fn script(messages: impl IntoIterator<Item = impl AsRef<[u8]>>) -> Vec<u8> {
    let mut bytes = Vec::new();
    for message in messages {
        put_bytes(&mut bytes, message.as_ref());
    }
    bytes
}

pub fn messages(script: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut reader = Reader::new(script);
    std::iter::from_fn(move || reader.bytes().ok())
}
