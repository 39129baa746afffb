{{- $sizes := dict }}
{{- range .Values.cluster.pods }}
{{- $_ := set $sizes .group (add1 (get $sizes .group | default 0)) }}
{{- end }}
{{- range $group, $size := $sizes }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Values.cluster.service }}-{{ $group }}
  labels: {{- include "picket.labels" $ | nindent 4 }}
spec:
  # One at a time. maxUnavailable would not count a set whose pod is missing.
  minAvailable: {{ sub $size 1 }}
  selector:
    matchLabels: {{- include "picket.labels" $ | nindent 6 }}
      picket/group: {{ $group }}
{{- end }}
