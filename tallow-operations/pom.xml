<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallow</groupId>
    <artifactId>tallow</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>tallow-operations</artifactId>
  <description>Status, events, alerts and access.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-source</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tallow</groupId>
      <artifactId>tallow-remote</artifactId>
    </dependency>
  </dependencies>
</project>
