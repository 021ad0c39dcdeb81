//! A job: its client, extractors, workers and scheduling.
