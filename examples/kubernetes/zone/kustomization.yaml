resources: [storing.yaml]
