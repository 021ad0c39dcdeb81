//! Workers reach every circuit, and extraction does not depend on timing.
