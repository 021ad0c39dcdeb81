//! What is saved stays saved, through moves, damage and failed disks.
