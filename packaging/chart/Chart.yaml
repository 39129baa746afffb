apiVersion: v2
name: picket
description: Semantic search that never returns what the asker may not see
version: 0.4.1
kubeVersion: ">=1.30.0-0"
