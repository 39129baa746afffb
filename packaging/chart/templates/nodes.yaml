{{- if not .Values.cluster.pods }}
{{- fail "pass the output of picket bundle --format values with --values" }}
{{- else if ne .Values.cluster.namespace .Release.Namespace }}
{{- fail (printf "the nodes' hosts are in the namespace %s, so pass that as --namespace" .Values.cluster.namespace) }}
{{- end }}
{{- range .Values.cluster.pods }}
{{- $role := get $.Values.roles .role }}
{{- $machine := ternary (dict $.Values.zoneLabel .zone) dict (ne .zone "") }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ quote .set }}
  labels: {{- include "picket.labels" $ | nindent 4 }}
spec:
  # The pods of one set would all mount the same Secret.
  replicas: 1
  serviceName: {{ quote $.Values.cluster.service }}
  podManagementPolicy: Parallel
  # Sets roll without regard to each other or to the budgets, so an upgrade would stop every node at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {{- include "picket.labels" $ | nindent 6 }}
      picket/set: {{ quote .set }}
  template:
    metadata:
      labels: {{- include "picket.labels" $ | nindent 8 }}
        app.kubernetes.io/component: {{ .role }}
        picket/set: {{ quote .set }}
        picket/node: {{ .node }}
        picket/group: {{ .group }}
      annotations: {{ $role.annotations | default dict | toJson }}
    spec:
      {{- include "picket.pod" (dict "root" $ "role" $role "machine" $machine) | nindent 6 }}
      # A store's replica that stops cleanly can rejoin with fewer peers.
      terminationGracePeriodSeconds: 60
      # Picket takes each pod for a machine of its own.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "picket.labels" $ | nindent 18 }}
                  picket/group: {{ .group }}
      containers:
        - {{- include "picket.container" (dict "root" $ "role" $role) | nindent 10 }}
          args: [node, --dir, /bundle, --data, /data, --name, {{ .node }}]
          env: {{ $role.env | default list | toJson }}
          ports:
            {{- range $name, $port := .ports }}
            - {name: {{ $name }}, containerPort: {{ $port }}}
            {{- end }}
          livenessProbe:
            httpGet: {path: /livez, port: metrics}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            initialDelaySeconds: {{ $.Values.readyDelaySeconds }}
            periodSeconds: 2
            timeoutSeconds: 2
          {{- if eq .role "gateway" }}
          # A load balancer takes a moment to hear that the pod is going.
          lifecycle: {preStop: {sleep: {seconds: {{ min 5 $.Values.readyDelaySeconds | max 1 }}}}}
          {{- end }}
          volumeMounts:
            - {name: bundle, mountPath: /bundle, readOnly: true}
            - {name: data, mountPath: /data}
      volumes:
        - name: bundle
          secret:
            secretName: {{ quote .secret }}
            defaultMode: 288 # 0440
            items: {{ toJson .items }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- include "picket.storage" $role | nindent 8 }}
{{- end }}
