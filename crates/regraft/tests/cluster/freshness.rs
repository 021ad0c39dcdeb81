//! A result that is not marked stale is never beaten, and the best never goes back.
