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
  <artifactId>chainlog-launcher</artifactId>
  <description>Starts and stops a cluster of local processes.</description>
  <dependencies>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-server-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.chainlog</groupId>
      <artifactId>chainlog-server</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
