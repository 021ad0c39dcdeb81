//! The bytes of the values that cross a network.

use regraft_circuit::codec::DecodeError;
use serde::Serialize;
use serde::de::DeserializeOwned;

/// A value with an encoding.
pub trait Wire: Serialize + DeserializeOwned {
    /// The value's bytes.
    fn to_bytes(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector never fills")
    }

    /// Reads what [`Wire::to_bytes`] wrote.
    fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        match postcard::take_from_bytes(bytes) {
            Ok((value, [])) => Ok(value),
            Ok(_) => Err(DecodeError::Trailing),
            Err(postcard::Error::DeserializeUnexpectedEnd) => Err(DecodeError::Truncated),
            Err(_) => Err(DecodeError::Invalid("a malformed message")),
        }
    }
}

impl Wire for crate::Root {}
impl Wire for crate::Request {}
impl Wire for crate::Response {}
impl Wire for crate::Message {}
