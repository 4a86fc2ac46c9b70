<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.chainlog</groupId>
    <artifactId>chainlog-parent</artifactId>
    <version>1.3.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>chainlog-compaction</artifactId>
  <description>Compaction of logs into snapshots, as a client of the cluster.</description>
  <dependencies>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-server-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
