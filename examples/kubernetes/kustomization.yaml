resources: [service.yaml, zone-a, zone-b, zone-c, workers.yaml]
images:
  - {name: regraft, newName: registry.example.org/regraft, newTag: 0.4.0}
